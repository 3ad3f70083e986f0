"""Errors that are reported to the user without a traceback."""


class LabError(Exception):
    """The run cannot continue. The message names the cause."""


class ScenarioError(LabError):
    """The scenario file is invalid. The message starts with its name and the line number."""


def get_first_error(error: BaseException) -> BaseException:
    """Unwraps the groups in which task groups raise their tasks' errors."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error
