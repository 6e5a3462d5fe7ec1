# S1721: A folder with no control servers' authority took an expired worker's certificate for a control server's

State: mended.

## How it showed

Found by reading. `relay join` writes that authority, so only a folder that was made by hand, or had lost the file, was affected.

## Cause

Such a folder falls back on the nodes' authority. The check of dates was turned off for both, though its reason holds only for the control servers' own: whoever has had one of its certificates has had its key.

## Fix

The fallback checks dates again.

## Test

`test_an_expired_nodes_certificate_is_no_control_servers`

## Cost

None.
