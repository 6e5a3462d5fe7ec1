"""The one error that is shown to the user as a line of advice instead of a traceback."""


class UserError(Exception):
    """Something the user can put right. The message says what, in one line."""


def first_of(errors: BaseException) -> BaseException:
    return first_of(errors.exceptions[0]) if isinstance(errors, BaseExceptionGroup) else errors
