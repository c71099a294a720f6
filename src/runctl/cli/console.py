"""The `console` command, and the instructions that `demo --keep` and `sim up` share with it."""

from typing import Annotated

import typer

from runctl.cli.options import GLOBAL_OPTIONS
from runctl.cli.output import print_result
from runctl.client.settings import is_loopback_url, load_client_settings


def show_console(
    ca_certificate: Annotated[
        bool, typer.Option("--ca-certificate", help="Print the cluster's CA certificate, to import into a browser.")
    ] = False,
) -> None:
    """Print the shift console's address, and how to sign in."""
    settings = load_client_settings(GLOBAL_OPTIONS.config_path)
    urls = settings.list_console_urls()
    text = "\n".join([format_console_instructions(urls[0]), *(f"Also served at {url}" for url in urls[1:])])
    result = {"urls": urls, "ca_certificate": settings.ca_certificate}
    print_result(result, settings.ca_certificate.rstrip() if ca_certificate else text)


def format_console_instructions(url: str) -> str:
    advice = "At this loopback address you can accept the warning. Or" if is_loopback_url(url) else "To trust it,"
    return (
        f"Shift console: {url}\n"
        "  Sign in with the token that this prints: runctl token create YOUR-NAME --role operator\n"
        "  The browser warns about the certificate, because the cluster has its own certificate authority (CA).\n"
        f"  {advice} import the CA into a browser profile that\n"
        "  you use only for the console: runctl console --ca-certificate > runctl-ca.crt"
    )
