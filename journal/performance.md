# Performance against Faiss
