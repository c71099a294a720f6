"""The API error that stands for an exception of a route."""

import logging

from runctl.api import errors
from runctl.config.errors import ConfigError
from runctl.etcd.store import StoreUnavailableError
from runctl.transport.connection import INTERNAL_ERROR
from runctl.transport.errors import RefusedError, TransportError

logger = logging.getLogger(__name__)


def translate_exception(error: Exception, is_command: bool) -> errors.ApiError:
    """A command that fails at an unknown step may have changed something, so only its route may say that it did not."""
    match error:
        case errors.ApiError():
            return error
        case ExceptionGroup():
            return translate_exception(error.exceptions[0], is_command)
        case ConfigError():
            return errors.BadInputError(str(error))
        case RefusedError() if error.code == INTERNAL_ERROR:
            return errors.InternalError(error.reason)
        case RefusedError():
            return errors.ERRORS_BY_KIND.get(error.code, errors.CommandRefusedError)(error.reason)
        case StoreUnavailableError() | TransportError():
            message = describe_store_outage(error) if isinstance(error, StoreUnavailableError) else str(error)
            return errors.OutcomeUnknownError(message) if is_command else errors.UnavailableError(message)
        case _:
            logger.error("unhandled exception in a route", exc_info=error)
            return errors.InternalError(f"the API server raised {type(error).__name__}: {error}; see its log")


def describe_store_outage(error: StoreUnavailableError) -> str:
    return f"etcd is unavailable ({error}); `runctl status` shows which servers are down"
