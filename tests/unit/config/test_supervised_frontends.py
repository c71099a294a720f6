"""A front-end with `command` or `udp` becomes a process on its server, with its settings in the environment."""

import json
from ipaddress import IPv4Network

import pytest

from runctl.config.errors import ConfigError
from runctl.config.loader import load_config
from runctl.model.frontend_settings import parse_frontend_settings
from runctl.model.spec import FRONTEND_SETTINGS_VARIABLE
from runctl.sim.addresses import assign_addresses
from runctl.sim.documents import format_document
from runctl.sim.profiles import build_profile
from tests.support.frontends import build_udp_ports

SERVER = "r1-s2"
TIMESTAMP = {"timestamp": {"offset": 8}}


def build_config(port_changes=(), **changes):
    config, [port] = build_profile("small"), build_udp_ports({4000: [100, 101]})
    frontend = {"address": "192.0.2.1:7300", "slots": "100-101", "streams": ["raw"], "raw_bytes_per_s": "2e6"}
    frontend |= {"server": SERVER, "udp": [port | dict(port_changes)]} | changes
    config["modules"][0]["frontends"].append({key: value for key, value in frontend.items() if value is not None})
    return config


def test_the_process_has_the_settings_of_the_frontend_and_the_timing_of_the_cluster():
    spec = load_config(format_document(assign_addresses(build_config(), IPv4Network("10.254.0.0/16"))))
    [process] = (process for process in spec.processes if process.is_frontend)
    settings = parse_frontend_settings(json.loads(process.environment[FRONTEND_SETTINGS_VARIABLE]))
    assert (process.name, process.placement.server, process.command[-1]) == (f"frontend-{SERVER}-7300", SERVER, "udp")
    assert settings.address == f"{spec.servers_by_name[SERVER].host}:7300" == str(*spec.supervised_frontends)
    assert (settings.ring_depth_s, settings.raw_bytes_per_s, settings.udp[0].port) == (spec.ring_depth_s, 2e6, 4000)
    assert spec.ring_slots_by_server == {SERVER: [100, 101]}


def test_a_frontend_that_no_agent_runs_can_still_be_on_a_server():
    spec = load_config(format_document(build_config(udp=None)))
    assert spec.ring_slots_by_server == {SERVER: [100, 101]} and not spec.supervised_frontends
    address = f"{spec.servers_by_name[SERVER].host}:7300"
    spec = load_config(format_document(build_config(udp=None, server=None, address=address)))
    assert spec.ring_slots_by_server == {SERVER: [100, 101]}


@pytest.mark.parametrize(
    ("port_changes", "changes", "expected_message"),
    [
        ({}, {"server": None}, "set `server`"),
        ({}, {"server": "r1-s22"}, "did you mean 'r1-s2'"),
        ({}, {"raw_bytes_per_s": None}, "set raw_bytes_per_s"),
        ({}, {"slots": "100-102"}, "stream raw of slot 102 has 0 udp sources"),
        ({}, {"slots": "100"}, "source for stream raw of slot 101"),
        ({"format": "wib"}, {}, "did you mean 'wibeth'"),
        ({"prot": 1}, {}, "unknown field `prot`"),
        ({"latency_s": 0.6}, {}, r"<= 0.5 - at `udp\[0\].latency_s`"),
        ({"sources": [{"slot": 100, "header": {"crate": 1}}, {"slot": 101}]}, {}, "both slot 100 and slot 101"),
        ({"sources": [{"slot": 100, "header": {"slot": 16}}]}, {}, "slot=16 of slot 100 is not within 0 to 15"),
        ({"sources": [{"slot": 100, "header": {"crate": "0x1f"}}, {"slot": 101, "header": {"crate": 31}}]}, {}, "both"),
        ({"sources": [{"slot": 100, "header": {"crate": "one"}}]}, {}, "crate=one of slot 100 is not within"),
        ({"sources": [{"slot": 100, "header": {"crates": 1}}]}, {}, "did you mean 'crate'"),
        ({"format": {"frame_bytes": 8, "frame_ticks": 1, "fields": TIMESTAMP}}, {}, "after frame_bytes=8"),
        ({"format": {"frame_bytes": 16, "frame_ticks": 1, "fields": {}}}, {}, "must include 'timestamp'"),
        ({"format": {"frame_bytes": 16, "fields": TIMESTAMP}}, {}, "missing required field `frame_ticks`"),
    ],
)
def test_a_mistake_names_its_cause(port_changes, changes, expected_message):
    with pytest.raises(ConfigError, match=expected_message):
        load_config(format_document(build_config(port_changes, **changes)))
