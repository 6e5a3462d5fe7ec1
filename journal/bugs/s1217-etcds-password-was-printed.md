# S1217: The password of an etcd that wants a login was printed, and that etcd was called silent

State: mended

## How it showed

From a trial of machines as people have them. With `--etcd http://root:PASSWORD@HOST`, the terminal repeated the whole URL, and said that etcd did not answer. It had answered "user name is empty".

## Cause

Relay cannot log in to etcd, and took every failed read for silence. The URL was also kept in the roster, and in the spec that every machine is sent.

## Fix

`--etcd` with a login is refused before anything is stored, and is not quoted. A URL that was stored with one is used and shown without it. A refusal by etcd is reported in etcd's words.

We did not build the login. Its password would have to reach every gateway, and be kept from the spec, and Relay's own etcd or a client certificate needs neither.

## Test

`test_a_login_in_a_url_is_refused_and_is_neither_printed_nor_stored` and the next, in `tests/agent/test_operators_etcd.py`.

## Cost

An etcd with users cannot be used, as before. Nor can one behind a proxy that asks for a password.
