"""One direction's packets, encrypted and numbered: AES-GCM, under a secret that was sent over mutual TLS.

A packet is its link's id, its number, and the ciphertext. Id and number are the nonce, so neither can be
altered, and no nonce is used twice. A packet that is forged, damaged, replayed or very late changes nothing.
"""

import struct
from collections.abc import Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

ID_BYTES = 6
SECRET_BYTES = 32
_NONCE_BYTES = 12
_TAG_BYTES = 16
OVERHEAD_BYTES = _NONCE_BYTES + _TAG_BYTES
WINDOW_PACKETS = 4096  # A packet that this many have passed is refused, as in IPsec.
KEY_PACKETS = 2**23  # QUIC's limit for one AES-GCM key (RFC 9001, section 6.6).

_NUMBER_BYTES = _NONCE_BYTES - ID_BYTES
_WINDOW_MASK = (1 << WINDOW_PACKETS) - 1


def _cipher(secret: bytes, key_number: int) -> AESGCM:
    info = b"relay datagram key" + struct.pack("!Q", key_number)
    return AESGCM(HKDFExpand(SHA256(), SECRET_BYTES, info).derive(secret))


class Cipher:
    def __init__(self, link_id: bytes, secret: bytes, key_packets: int = KEY_PACKETS) -> None:
        self.next_number = 0
        self._link_id, self._secret, self._key_packets = link_id, secret, key_packets

    def encrypt(self, plaintexts: Sequence[bytes]) -> list[bytes]:
        packets = []
        for number, plaintext in enumerate(plaintexts, self.next_number):
            if number % self._key_packets == 0:
                self._cipher = _cipher(self._secret, number // self._key_packets)
            nonce = self._link_id + number.to_bytes(_NUMBER_BYTES)
            packets.append(nonce + self._cipher.encrypt(nonce, plaintext, None))
        self.next_number += len(plaintexts)
        return packets


class Opener:
    def __init__(self, secret: bytes, key_packets: int = KEY_PACKETS) -> None:
        self.next_number = 0  # One past the highest that has come.
        self.gaps = 0  # Bit n is set while packet `next_number - 1 - n` has not come.
        self._secret, self._key_packets = secret, key_packets
        self._ciphers: dict[int, AESGCM] = {}

    def open(self, packet: bytes) -> tuple[int, bytes] | None:
        """The packet's number and plaintext. None unless it is authentic and has not been seen before."""
        nonce, number = packet[:_NONCE_BYTES], int.from_bytes(packet[ID_BYTES:_NONCE_BYTES])
        ahead = number - self.next_number
        if len(packet) < OVERHEAD_BYTES or ahead >= self._key_packets:
            return None
        if ahead < 0 and not self.gaps >> (-1 - ahead) & 1:
            return None
        try:
            plaintext = self._cipher_for(number // self._key_packets).decrypt(
                nonce, packet[_NONCE_BYTES:], None
            )
        except InvalidTag:
            return None
        if ahead < 0:
            self.gaps ^= 1 << (-1 - ahead)
        else:
            skipped = min(ahead, WINDOW_PACKETS)
            self.gaps = (((self.gaps + 1) << skipped) - 1) << 1 & _WINDOW_MASK
            self.next_number = number + 1
        return number, plaintext

    def _cipher_for(self, key_number: int) -> AESGCM:
        """`open` asks only for the keys on either side of the present one, so three are enough."""
        if key_number not in self._ciphers:
            self._ciphers = {each: kept for each, kept in self._ciphers.items() if abs(each - key_number) < 3}
            self._ciphers[key_number] = _cipher(self._secret, key_number)
        return self._ciphers[key_number]
