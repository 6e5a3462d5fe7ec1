# W368: llama.cpp's streams had their fingerprint only at the end

State: mended

## How it showed

An independent test of the clients. After a front's death, a stream of `/completion` or `/infill` could be resumed only by its tokens alone.

## Cause

The field was among those of the last chunk.

## Fix

Every chunk has it.

## Test

`test_llama_cpps_first_chunk_has_the_fingerprint_to_resume_with`.

## Cost

About 45 bytes a chunk.
