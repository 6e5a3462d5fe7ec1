# H605: deleting a removed copy of a model took the weights from the original

State: mended

## How it showed

An independent test of the operator's tools found it. A new spare could not fetch its layers, and the API gave 503.

## Cause

Specs with the same files share a folder, whose links led to the copy that was given last.

## Fix

The agent keeps each link on a copy that exists and is still served. A folder for each copy would have moved files under running nodes.

## Test

`tests/agent/test_kept_files.py`: “a model keeps its weights”.

## Cost

Two system calls a second for each file of weights, in a gateway's agent.
