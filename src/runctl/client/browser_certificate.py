"""The certificate that a browser imports. It trusts the cluster's authority only for the cluster's own hosts.

A browser would accept any site's certificate from an imported authority. The authority itself cannot have name
constraints, because it must sign for servers that are added later. So this copy has its name and its public key, and
constraints for today's hosts. Nothing checks the signature of a certificate that the user has imported as trusted, so
making the copy needs no secret.
"""

import socket
import ssl
from collections.abc import Iterable
from contextlib import suppress
from ipaddress import ip_network
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from runctl.api.errors import BadInputError, UnavailableError
from runctl.client.settings import ClientSettings

CONNECT_TIMEOUT_S = 3.0


def fetch_browser_certificate(settings: ClientSettings) -> str:
    """A browser checks every name in a server's certificate against the constraints, so the servers are asked."""
    try:
        authorities = x509.load_pem_x509_certificates(settings.ca_certificate.encode())
    except ValueError as error:
        raise BadInputError(f"ca_certificate is not a PEM certificate: {error}") from error
    context = ssl.create_default_context(cadata=settings.ca_certificate)
    context.check_hostname = False
    names: list[x509.GeneralName] = []
    for url in map(urlsplit, settings.endpoints):
        with (
            suppress(OSError),
            socket.create_connection((url.hostname, url.port or 443), CONNECT_TIMEOUT_S) as connection,
            context.wrap_socket(connection) as tls_connection,
        ):
            certificate = x509.load_der_x509_certificate(tls_connection.getpeercert(binary_form=True) or b"")
            names += certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    if not names:
        raise UnavailableError(f"no API server of {', '.join(settings.endpoints)} presents the cluster's certificate")
    return "".join(constrain_authority(authority, names) for authority in authorities)


def constrain_authority(authority: x509.Certificate, names: Iterable[x509.GeneralName]) -> str:
    """`names` must have a host name and an IP address, because a type that constraints omit stays unrestricted."""
    subtrees = [
        x509.IPAddress(ip_network(name.value)) if isinstance(name, x509.IPAddress) else name
        for name in dict.fromkeys(names)
    ]
    builder = x509.CertificateBuilder(
        authority.subject,
        authority.subject,
        authority.public_key(),
        x509.random_serial_number(),
        authority.not_valid_before_utc,
        authority.not_valid_after_utc,
        list(authority.extensions),
    )
    builder = builder.add_extension(x509.NameConstraints(subtrees, None), critical=True)
    builder = builder.add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
    certificate = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM).decode()
