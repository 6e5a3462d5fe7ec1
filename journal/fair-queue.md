# One fair queue, and no forecast

Admission no longer guesses. A request has its 200 when a ring says that it has begun, a tenant is refused only for its own delay, and nothing is kept free for a recovery.
