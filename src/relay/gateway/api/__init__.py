"""The HTTP API: from a request's body to jobs, and from committed tokens to a reply.

1. `routes` hands the body to the `preprocessor`, which parses it in a `process_pool`. There its dialect
   (`dialects/`) and `parsing` make a `ParsedRequest`. `fields` says what becomes of each field.
   A chat's prompt comes from `content`, `conversation` and `rewording`.
2. A `request_handler` takes the request through `admission` to the gateway's `Rings`.
3. Committed tokens come back through `choice`, which runs the `detokenizer` and the parser in `tools/`. The
   dialect's reply turns them into JSON, which `writers` put in the `send_buffer`.
"""
