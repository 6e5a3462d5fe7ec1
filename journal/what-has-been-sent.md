# What has been sent

**A byte of a reply has been sent once the kernel has it, and one object for each connection, its *outlet*, knows which bytes those are.**
Bills, the idle timer, closing and the drain all ask it. What is still unsent when a front must exit goes to a `cat` that outlives it.

## The problem

0.7 had four ideas of "sent". A bill counted what was in the reply's own buffer. Uvicorn's timer and ours counted what the transport had taken.
The drain asked the transport for its size, which under TLS leaves out the socket's own buffer. And an exit trusted the kernel to have room.
Independent tests turned each into a cut reply or a wrong bill: [W3007](bugs/w3007-https-cut-a-slow-reader.md), [W3008](bugs/w3008-ctrl-c-cut-a-lagging-stream.md),
[W3009](bugs/w3009-killed-front-billed-a-backlog.md) and [H392](bugs/h392-unread-whole-reply-is-cut.md).

## The choice

`front/http/outlet.py` stands where uvicorn expects a transport. It encrypts, writes to the socket, and keeps what the kernel refuses. The real transport only reads.

| who asks | what it does |
|---|---|
| a close | Waits until nothing is unsent, and [the client has acknowledged it all](bugs/w3286-a-next-request-reset-a-reply.md). [So does a front's drain](bugs/w3287-a-drain-left-its-last-bytes-in-the-kernel.md). Only two minutes of deafness cut that short. |
| the idle timer | Begins then. Uvicorn's second timer is gone. |
| a stream's bill | Counts the tokens whose events have been sent, twice a second, also after the ring has finished. The ending is made, and settled, only once the backlog has left. So no ending is ever taken back, and the task that did so is gone. |
| a whole reply's bill | Is settled before the last byte. A reply of up to 16 KiB is settled before its status, as it was. |
| a coordinator's drain | Waits for requests that are still being read, of which their fronts remind it every 5 s. Our first version forgot this: a bill that is settled later had nobody to go to when all machines were stopped at once. |
| an exit | Lagging streams drop their backlogs. A second later nothing waits any more: the kernel is offered all that is left, and a `cat` gets the rest. |

A client that hangs up still pays for all that was committed, as the manual says. Otherwise not reading would make work free.

## Options that lost

Only the second was run, in an earlier attempt. The others fell to a reading of uvloop's sources.

| option | why not |
|---|---|
| A longer `ssl_shutdown_timeout` | It mends one bug of the four, and a client that never says goodbye keeps its descriptor for that long. |
| A larger `SO_SNDBUF` alone | It stops at twice `wmem_max`: 8.4 MB of 35 here, and 416 KiB on a stock host. `SO_SNDBUFFORCE` needs `CAP_NET_ADMIN`. The outlet still uses the first, so that few replies need a `cat`. |
| Limits of zero on the TLS transport | It does not count the buffer below it, and at zero it pauses and resumes on alternate writes. |
| Leave the bytes in libuv, and keep a copy | libuv may write more between an abort and the close, so the copy's rest could repeat bytes. |
| End a cut whole reply with an error object | Its 200 has gone, so clients would take that for success. |
| Let the front linger, or fork it | Ctrl-C must exit, and a front has hundreds of megabytes, threads and links. |

Our wrong guess was H392's: that no fix was possible, since a helper would be ended with its service. That is so under systemd and in a container, but not at Ctrl-C in a terminal, after `relay remove`,
or when an agent restarts its front. And a service is stopped by SIGTERM, whose drain waits ten minutes for the reader.

## What is left

If the `cat` is killed with its service or container, a reply that was larger than the kernel's buffer is cut, and has been billed. Its client sees a broken connection, not a success.
A machine that loses power loses what its kernel had in the same way. That is now at most 64 KiB that had not left, where it was 256.

## Cost

`python -m experiments.fronts.sending`, and the same against the old code, alternately, on a Xeon at 2.80 GHz under a load of about 70. Microseconds of the front's processor time, in three runs:

| | before | after | before, TLS | after, TLS |
|---|---|---|---|---|
| an event of 200 B | 5.7, 5.1, 6.8 | 4.9, 8.2, 5.0 | 8.1, 8.9, 15.2 | 6.8, 7.6, 8.4 |
| an event of 4 kB | 5.3, 10.6, 10.1 | 5.3, 9.2, 11.9 | 12.1, 22.2, 14.0 | 11.0, 14.2, 17.1 |
| 1 MB of a large reply | 1,040, 1,520, 1,317 | 1,737, 1,848, 2,000 | 1,662, 2,511, 2,530 | 1,735, 2,859, 3,244 |

An event costs the same, within this noise. A large reply costs about 0.5 ms more for each megabyte, probably because the kernel takes less at once.
A connection that lags holds a second descriptor, since the loop lets only a transport watch its own. With none free, it is polled.
