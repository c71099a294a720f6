"""X.509 certificates. An identity is one PEM text with a certificate followed by its private key."""

import ipaddress
import secrets
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

# Neither a wrong wall clock nor an expiry may stop the control plane. Rotation is what retires a certificate.
BACKDATING = timedelta(days=365)
LIFETIME = timedelta(days=30 * 365)


def create_authority() -> bytes:
    """Return the identity of a new self-signed certificate authority."""
    key = ec.generate_private_key(ec.SECP256R1())
    # The subject is unique, because a trust bundle holds two authorities during a rotation.
    subject = _build_name(f"runctl CA {secrets.token_hex(8)}")
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        _start_certificate(subject, subject, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    return _encode_identity(builder.sign(key, hashes.SHA256()), key)


def issue_identity(authority: bytes, common_name: str, hosts: Iterable[str], *, is_client: bool) -> bytes:
    """Return a server identity for `hosts`. With `is_client` it also authenticates a TLS client."""
    authority_key = serialization.load_pem_private_key(authority, password=None)
    if not isinstance(authority_key, ec.EllipticCurvePrivateKey):
        raise ValueError("the private key of the certificate authority is not an elliptic-curve key")
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, *([ExtendedKeyUsageOID.CLIENT_AUTH] if is_client else [])]
    builder = (
        _start_certificate(_build_name(common_name), x509.load_pem_x509_certificate(authority).subject, key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.SubjectAlternativeName([_parse_host(host) for host in hosts]), critical=False)
    )
    return _encode_identity(builder.sign(authority_key, hashes.SHA256()), key)


def extract_certificate(identity: bytes) -> bytes:
    """Return the certificate of `identity` without its private key."""
    return x509.load_pem_x509_certificate(identity).public_bytes(serialization.Encoding.PEM)


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number(), now - BACKDATING, now + LIFETIME
    )
    return builder.add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def _encode_identity(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> bytes:
    encoding = serialization.Encoding.PEM
    private_key = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return certificate.public_bytes(encoding) + private_key
