# S730: A caller with no key could hold up every tenant

State: a limit. See [the limits](../limits.md#a-flood-of-callers-with-no-key).

## How it showed

From a trial of [what this journal admits](../admitted-trials.md). Beside 8,000 connections that kept sending wrong keys to a real gateway, a tenant's first token took 12.9 s, where P96 allows 2. Beside 12,000 that asked for `/health`, one of its requests was reset. Idle connections did no harm.

## Cause

Shares begin once a key is judged. Before that, each pass of the event loop began every request that had come, so a pass took seconds, and a request needs many.

## Fix

A front remembers which keys a core has lately taken. Requests with any other begin a few dozen to a pass, their addresses take turns, and only so many may wait (`front/http/unproven.py`). A core still judges every key.
A later review found that a `/health` with the challenge of an operator's own commands was answered before that wait, from any address. It now takes its turn too.

What is left cannot be told from the flood. A key's first request, and a `/health` with no key, wait with those of their own address: behind a proxy, that is everyone's. And a new connection waits in the kernel's queue, before any of its bytes can be read. Each held about 4,000, or 2 s. Only a firewall or a proxy, which sees the real addresses first, can do more.

## Test

`tests/gateway/test_keyless_floods.py`.

## Cost

An address with 4,096 such requests waiting gets a 429 for more. A front keeps up to 32,768 hashes.
