# S3024: Callers with a revoked key get a good tenant refused

State: open. Found by an independent review of assumptions and guards.

## How it showed

While 5,000 connections retried with a revoked key, a tenant with 16 requests open on an idle ring got a 429 for four requests in five (P96).

## Cause

`Shedding` is outside `KeyGate`, so requests that only wait to have their keys judged fill the `Room`. Its 429 is not paced and keeps the connection open, so the flood then comes 30 times as fast.

## Fix

Proposed: one admission step, in which only requests whose keys have lately worked count in the room. The rest wait their turn first, and a refusal closes their connection.

## Test

Expected to fail in `tests/known_issues/test_floods.py`, on the front's whole application.
