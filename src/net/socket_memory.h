// Limits and measures the memory that the kernel holds for a socket.
#pragma once

#include "net/socket.h"

namespace snapknn::net {

// Keeps the output that the peer has no room for out of the kernel, apart from about 128 KiB. The bytes in
// flight are not limited.
void LimitUnsentBytes(TcpSocket& socket);

// Stops the kernel from enlarging the receive buffer, which it would do up to many megabytes.
void FreezeReceiveBuffer(TcpSocket& socket);

// The memory of the unread input and of the unacknowledged output.
struct KernelBufferBytes {
  size_t GetTotal() const { return input_bytes + output_bytes; }

  size_t input_bytes;
  size_t output_bytes;
};
KernelBufferBytes ReadKernelBufferBytes(TcpSocket& socket);

// Returns how much of `byte_count` bytes of input the kernel buffers if the process does not read.
size_t PredictUnreadBytes(TcpSocket& socket, size_t byte_count);

// Makes the next close reset the connection, so that the kernel frees its buffers at once.
void DiscardBuffersOnClose(TcpSocket& socket);

}  // namespace snapknn::net
