# S1720: A spare could end a forwarded link that it did not carry, or keep one from opening

State: mended.

## How it showed

Found by reading, and then shown on sockets with a node that was neither an end nor the forwarder.

1. It sent "no such link" through the link's forwarder, and the link closed.
2. It answered each call that it was given with rubbish, and no link opened in a minute.

## Cause

1. Every way is probed, so each learns a link's id. Only the way that the message came by was checked, and not its sender.
2. All ways were given the same handshake, and the first answer was fed to it. One hop is always quicker than two.

## Fix

1. The sender that the forwarder names must be the link's peer.
2. After a failed call, each way in turn is also given a handshake of its own. A handshake for every way at once was tried first, but at 2 ms each, a gateway that calls a hundred dead workers would do nothing else.

## Test

`test_only_its_peer_or_its_forwarder_can_end_a_link`, `test_a_node_that_garbles_the_calls_that_it_is_given_keeps_no_link_from_opening`

## Cost

A repeated call takes two handshakes. Calls that come by one forwarder still share its allowance, so a node that floods it with calls can delay others'. That was not tried.
