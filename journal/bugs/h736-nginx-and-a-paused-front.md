# H736: nginx goes on giving requests to a front that is paused

State: open

## How it showed

From the review of [H330](h330-what-others-defaults-do.md). Debian's nginx, with `deploy/nginx.conf`, gave requests to a socket that accepts and never answers. Each may wait an hour.

## Cause

The free nginx checks nobody's health. To it, a paused front looks just like one that is making a long reply which is not streamed.

## Fix

None. A shorter timeout would cut such replies. Asking for `/health` before each request, through a second hop within nginx, might do, and was not tried. `least_conn` passes the front by once its requests pile up. HAProxy, with `deploy/haproxy.cfg`, has no such fault.

## Test

`test_nor_does_nginx`, in `tests/agent/test_proxies.py`, is expected to fail.

## Cost

None.
