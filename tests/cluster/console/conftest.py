import pytest

from tests.support.browser import open_console


@pytest.fixture
def page(cluster):
    with open_console(cluster.client.settings) as console_page:
        yield console_page
