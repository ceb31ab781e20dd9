#include "segments/segment_assembler.h"

#include "base/probe.h"

namespace snapknn::segments {

Task<bool> SegmentAssembler::WritePart(PartHeader header, std::string_view part, Priority priority) {
  Transfer transfer{SegmentVerifier(header.segment_id)};
  if (auto entry = waiting_transfers_.extract(header.transfer_id)) {
    transfer = std::move(entry.mapped());
    runtime_.CancelTimer(transfer.timer);
  }
  const bool is_last = header.offset + part.size() >= header.file_bytes;
  co_await scheduler_.RunDiskJob(priority, part.size(), [&] {
    std::unique_ptr<FileWriter> writer = std::move(transfer.writer);
    const std::string name = header.segment_id.GetFileName();
    if (header.offset != transfer.next_offset) {
      throw Error(ErrorCode::kStorage, "a part of {} has the offset {}, but this node holds {} bytes", name,
                  header.offset, transfer.next_offset);
    }
    transfer.verifier.AddPart(part);
    if (!writer) writer = file_system_.CreateWriter(name, header.file_bytes);
    writer->AppendBytes(part);
    if (is_last) {
      transfer.verifier.RequireCompleteFile();
      writer->CommitFile();
    } else {
      transfer.writer = std::move(writer);
    }
  });
  if (is_last) co_return true;
  CountProbe("segment_part");
  transfer.next_offset += part.size();
  transfer.timer =
      runtime_.StartTimer(part_timeout_, [this, id = header.transfer_id] { DiscardTransfer(id); });
  waiting_transfers_.emplace(header.transfer_id, std::move(transfer));
  co_return false;
}

void SegmentAssembler::DiscardTransfer(uint64_t transfer_id) {
  const auto transfer =
      std::make_shared<Transfer>(std::move(waiting_transfers_.extract(transfer_id).mapped()));
  runtime_.StartJob(Pool::kStorage, [transfer] { transfer->writer.reset(); }, [] {});
}

}  // namespace snapknn::segments
