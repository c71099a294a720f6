"""The `console` command, and the instructions that `demo --keep` and `sim up` share with it."""

from typing import Annotated

import typer

from runctl.cli.options import GLOBAL_OPTIONS
from runctl.cli.output import print_notice, print_result
from runctl.client.settings import is_loopback_url, load_client_settings


def show_console(
    ca_certificate: Annotated[
        bool, typer.Option("--ca-certificate", help="Print the cluster's CA certificate, for programs such as curl.")
    ] = False,
    browser_certificate: Annotated[
        bool,
        typer.Option("--browser-certificate", help="Print a copy of it that holds only for the cluster's hosts."),
    ] = False,
) -> None:
    """Print the shift console's address, and how to sign in."""
    settings = load_client_settings(GLOBAL_OPTIONS.config_path)
    if browser_certificate:
        from runctl.client.browser_certificate import fetch_browser_certificate

        certificate = fetch_browser_certificate(settings)
        print_result({"browser_certificate": certificate}, certificate.rstrip())
        return
    if ca_certificate:
        print_notice("A browser would trust this certificate for every site. Import that of --browser-certificate.")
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
        f"  {advice} import this file as an authority, which\n"
        "  holds only for the cluster's hosts: runctl console --browser-certificate > runctl-browser.crt"
    )
