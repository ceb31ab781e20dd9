add_module(kernel snapknn_base)
set_source_files_properties(filter_avx512_vnni.cc PROPERTIES COMPILE_OPTIONS "-mavx512bw;-mavx512vnni")
set_source_files_properties(filter_avx_vnni.cc PROPERTIES COMPILE_OPTIONS "-mavx2;-mfma;-mavxvnni")
set_source_files_properties(filter_avx2.cc PROPERTIES COMPILE_OPTIONS "-mavx2;-mfma")
