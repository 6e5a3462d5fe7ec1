# Every stage has a partner

**Every stage sends every committed page to the worker that would replace it, and that worker says what it holds.**
Sending is spread over a stream's life, while computing again is paid all at once, in a stall. A planned move names its
successor as the partner, and switches once that has the pages.
