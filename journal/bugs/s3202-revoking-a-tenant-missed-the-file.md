# S3202: Revoking a tenant's keys missed those that only the keys file had

State: mended. Found by an independent test of the operator's tools.

## How it showed

A file was imported, and later got one more key of `acme`. `relay keys revoke --tenant acme --yes` exited 0, and that key went on working.

## Cause

The selection looked only at the cluster's own keys.

## Fix

It also looks at the `--api-keys` file of the gateway that takes the command. A key that is only in another gateway's file is still not known there; pipe it into `relay keys revoke -`.

## Test

`test_a_gateway_on_loopback_demands_a_key_once_another_has_a_file`, at its end.
