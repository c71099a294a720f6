"""Serving the console's files, and telling a user where it is."""

import socket
import ssl

import pytest

from runctl.client.settings import ClientSettings
from tests.support.https_server import serve_https


def test_only_the_files_of_the_console_are_public(api):
    http = api.create_http_client(None)
    policy = http.get("/").raise_for_status().headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
    settings = api.create_http_client(api.expert_token).get("/api/v1/console/settings").json()
    assert settings["endpoints"] == policy.split()[-1:] == ["https://s1.invalid:7402"]
    assert http.get("/console/panels/map.js").headers["Content-Type"] == "text/javascript; charset=utf-8"
    for path in ("/console/", "/console/..%2Fapp.py", "/console/%2E%2E/api/v1/status", "//api/v1/status"):
        assert http.get(api.endpoint + path).status_code == 404, path


@pytest.mark.parametrize(
    ("endpoints", "expected_url"),
    [
        (["https://127.0.0.1:4001", "https://127.0.0.1:4002/"], "https://127.0.0.1:4001/?ports=4001,4002"),
        (["https://s1.invalid:7402/", "https://s2.invalid:7402"], "https://s1.invalid:7402/"),
    ],
)
def test_console_url_lists_only_forwarded_ports(endpoints, expected_url):
    assert ClientSettings(endpoints=endpoints, token="t", ca_certificate="c").list_console_urls()[0] == expected_url


def test_console_command_prints_the_address_and_the_ca_but_no_token(api, run_command):
    output = run_command("console").stdout
    assert api.endpoint in output and "runctl token create" in output
    assert api.expert_token not in output + run_command("console", "--json").stdout
    assert run_command("console", "--ca-certificate").stdout == api.ca_path.read_text()


@pytest.mark.parametrize(
    ("host", "is_trusted"),
    [("s1.invalid", True), ("127.0.0.1", True), ("other.invalid", False), ("192.0.2.1", False), ("2001:db8::1", False)],
)
def test_browser_certificate_holds_only_for_the_hosts_of_the_cluster(api, run_command, tmp_path, host, is_trusted):
    context = ssl.create_default_context(cadata=run_command("console", "--browser-certificate").stdout)
    with serve_https(api, host, tmp_path) as port, socket.create_connection(("127.0.0.1", port)) as connection:
        if is_trusted:
            context.wrap_socket(connection, server_hostname=host).close()
        else:
            with pytest.raises(ssl.SSLCertVerificationError, match="subtree violation"):
                context.wrap_socket(connection, server_hostname=host)


def test_console_endpoint_with_an_ipv6_host_is_a_valid_url(api):
    api.apply_edit(
        lambda config: config["sites"][0]["racks"][1]["servers"].append({"name": "s4", "host": "::1", "roles": ["api"]})
    )
    settings = api.create_http_client(api.expert_token).get("/api/v1/console/settings").json()
    assert settings["endpoints"] == ["https://s1.invalid:7402", "https://[::1]:7402"]
