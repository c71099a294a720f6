"""Messages have units and plain words, and no Python syntax."""

from tests.support.api_server import CONFIG_TEXT


def test_changed_placement_is_written_as_in_the_file(api):
    def add_placement(config):
        config["modules"][0]["frontends"][0]["placement"] = {"site": "underground"}

    (change,) = api.apply_edit(add_placement, dry_run=True).changes
    assert change.endswith("{site: underground}")


def test_sizing_gives_the_rate_that_the_links_need(run_command, tmp_path):
    path = tmp_path / "cluster.yaml"
    path.write_text(CONFIG_TEXT.replace("slots: 0-3", "slots: 0-3\n        raw_bytes_per_s: 1e6"))
    (line,) = [line for line in run_command("config", "check", "-f", path).stdout.splitlines() if "links" in line]
    assert line.endswith(" MB/s")
