"""The entry point: builds the Typer application for the invoked command, and maps errors to exit codes."""

import atexit
import functools
import gc
import importlib
import inspect
import io
import os
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, Any

import typer

from runctl import __version__
from runctl.api.errors import (
    ApiError,
    BadInputError,
    OutcomeUnknownError,
    UnauthenticatedError,
    UnavailableError,
    describe_validation_errors,
)
from runctl.cli.options import GLOBAL_OPTIONS
from runctl.cli.output import print_notice
from runctl.cli.registry import COMMANDS, GROUP_HELP

_ConfigOption = Annotated[
    Path | None, typer.Option("--config", metavar="FILE", help="Client configuration. Default: $RUNCTL_CONFIG.")
]
_JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON value.")]


def main(arguments: Sequence[str] | None = None) -> None:
    arguments = sys.argv[1:] if arguments is None else arguments
    # httpx imports its own optional command line if it can, which is a fifth of this command's start-up time.
    sys.modules.setdefault("httpx._main", None)  # type: ignore[arg-type]
    # The interpreter would otherwise traverse every imported object several times while it exits.
    atexit.register(gc.freeze)
    if isinstance(sys.stdout, io.TextIOWrapper):
        # A character that the terminal's encoding lacks is printed as an escape, as it is on stderr.
        sys.stdout.reconfigure(errors="backslashreplace")
    GLOBAL_OPTIONS.config_path, GLOBAL_OPTIONS.is_json, GLOBAL_OPTIONS.has_sent_command = None, False, False
    try:
        build_application(_select_commands(arguments))(args=arguments, prog_name="runctl")
    except KeyboardInterrupt:
        sys.exit(130)
    except Exception as error:
        if os.environ.get("RUNCTL_TRACEBACK"):
            raise
        message, exit_code = _describe_error(error)
        print_notice(f"error: {message}")
        _discard_unwritable_output()
        sys.exit(exit_code)


def _discard_unwritable_output() -> None:
    """The interpreter replaces the exit code by 120 if its own final flush fails."""
    try:
        sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def _describe_error(error: Exception) -> tuple[str, int]:
    from pydantic_core import ValidationError

    from runctl.config.errors import ConfigError

    if isinstance(error, ExceptionGroup):
        return _describe_error(error.exceptions[0])
    if isinstance(error, ApiError):
        return str(error), error.exit_code
    if isinstance(error, ValidationError):
        return describe_validation_errors(error.errors()), BadInputError.exit_code
    if isinstance(error, ConfigError):
        return str(error), BadInputError.exit_code
    if isinstance(error, OSError) or type(error).__module__.startswith("runctl."):
        return str(error), 1
    return f"{type(error).__name__}: {error} (set RUNCTL_TRACEBACK=1 for a traceback)", 1


def _select_commands(arguments: Sequence[str]) -> list[str]:
    """Return the invoked command, or else all the commands that a help text or a suggestion may name."""
    words: list[str] = []
    remaining = iter(arguments)
    for argument in remaining:
        if argument == "--config":
            next(remaining, None)
        elif not argument.startswith("-"):
            words.append(argument)
        elif argument != "--json" and not argument.startswith("--config="):
            break
    for length in (2, 1):
        prefix = " ".join(words[:length])
        if prefix in COMMANDS:
            return [prefix]
        if subcommands := _list_subcommands(prefix):
            return subcommands
    return [] if {"--version", "--protocol-version"}.intersection(arguments) else list(COMMANDS)


def _list_subcommands(prefix: str) -> list[str]:
    return [name for name in COMMANDS if name.startswith(f"{prefix} ")]


def build_application(command_names: Sequence[str]) -> typer.Typer:
    root = _create_group("Run control with exactly-once capture for a neutrino detector.", _store_root_options)
    groups = {"": root}
    for name in command_names:
        group_name, _, last_word = name.rpartition(" ")
        if group_name in command_names:
            continue
        if group_name not in groups:
            groups[group_name] = _create_group(GROUP_HELP.get(group_name, ""), _store_global_options)
            root.add_typer(groups[group_name], name=group_name)
        subcommands = ", ".join(f"runctl {subcommand}" for subcommand in _list_subcommands(name))
        epilog = f"See also: {subcommands}." if subcommands else None
        groups[group_name].command(last_word, epilog=epilog)(_load_command(name))
    return root


def _create_group(help_text: str, callback: Callable[..., None]) -> typer.Typer:
    return typer.Typer(
        help=help_text,
        callback=callback,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120},
    )


def _store_global_options(client_config_path: _ConfigOption = None, is_json_output: _JsonOption = False) -> None:
    GLOBAL_OPTIONS.config_path = client_config_path or GLOBAL_OPTIONS.config_path
    GLOBAL_OPTIONS.is_json |= is_json_output


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"runctl {__version__}")
        raise typer.Exit


def _print_protocol_version(is_requested: bool) -> None:
    """The agents of earlier releases run this before a rolling restart, so its output must not change."""
    if is_requested:
        from runctl.transport.handshake import DAEMON_PROTOCOL_VERSION

        print(DAEMON_PROTOCOL_VERSION)
        raise typer.Exit


def _store_root_options(
    client_config_path: _ConfigOption = None,
    is_json_output: _JsonOption = False,
    protocol_version: Annotated[
        bool, typer.Option("--protocol-version", callback=_print_protocol_version, hidden=True)
    ] = False,
    version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    _store_global_options(client_config_path, is_json_output)


def _load_command(name: str) -> Callable[..., None]:
    """Import the function of the command `name`, and add the global options to its signature."""
    module_name, function_name = COMMANDS[name].split(":")
    function = getattr(importlib.import_module(f"runctl.cli.{module_name}"), function_name)
    global_parameters = inspect.signature(_store_global_options).parameters

    @functools.wraps(function)
    def run_command(**values: Any) -> None:
        _store_global_options(*(values.pop(parameter_name) for parameter_name in global_parameters))
        try:
            function(**values)
        except (UnavailableError, UnauthenticatedError) as error:
            if not (request_id := values.get("request_id")):
                raise
            raise OutcomeUnknownError(
                f"{error}. This attempt changed nothing, but an earlier one with the same ID may have. "
                f"Repeat the command with --request-id {request_id}"
            ) from error
        except OSError as error:
            # Exit code 1, as for a closed pipe or a full disk, would say that nothing changed.
            if not GLOBAL_OPTIONS.has_sent_command:
                raise
            raise OutcomeUnknownError(
                f"the command was sent, but its result cannot be written: {error}. Check its effect before repeating it"
            ) from error

    parameters = [
        *inspect.signature(function, eval_str=True).parameters.values(),
        *(parameter.replace(kind=parameter.KEYWORD_ONLY) for parameter in global_parameters.values()),
    ]
    run_command.__dict__["__signature__"] = inspect.Signature(parameters)
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command
