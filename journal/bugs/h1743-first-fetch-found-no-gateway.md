# H1743: A worker could crash as it first fetched its layers

State: mended

## How it showed

In one of three runs of the audit's `reboots`, a worker that had just been given a stage ended with an `IndexError`. It was back 9 s later, and had lost the stage.

## Cause

While one thread read a watched file for the first time, any other was told that it was empty.
A worker used to read its gateways' addresses as it called etcd. Now the threads that fetch layers are the first to, all at once, and one found no gateway.

## Fix

Until the file has been read once, each thread reads it for itself.

## Test

`test_a_thread_that_asks_during_the_first_read_does_not_find_the_file_empty`, in `tests/agent/test_watched_files.py`.

## Cost

None.
