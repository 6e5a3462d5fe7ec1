# S512: `relay remove --force` of a running gateway was refused without etcd

State: mended

## How it showed

An independent test of the fix of H304 gave it while etcd had no quorum. It was never released.

## Cause

It took the lock, as a removal that first collects the usage does.

## Fix

A forced removal takes no lock.

## Test

`tests/agent/test_without_the_others.py`.

## Cost

Two gateways that are forced to remove each other at once may both go.
